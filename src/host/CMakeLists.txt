layercast_part(host USES layercast::feed layercast::collector)
