layercast_part(evidence USES layercast::feed layercast::collector)
