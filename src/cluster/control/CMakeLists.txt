layercast_part(control USES layercast::tower layercast::host)
