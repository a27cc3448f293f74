layercast_part(cluster USES layercast::tower layercast::host)
